kestrel_part(relay LINKS kestrel_wire)
