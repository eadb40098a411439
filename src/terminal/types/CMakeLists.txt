kestrel_part(types LINKS kestrel_wire)
