kestrel_part(inspect LINKS kestrel_wire kestrel_os)
