kestrel_part(client)
