kestrel_part(live_code LINKS kestrel_wire)
