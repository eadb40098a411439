kestrel_part(seats LINKS kestrel_cipher)
