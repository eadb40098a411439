kestrel_part(repair LINKS kestrel_wire)
