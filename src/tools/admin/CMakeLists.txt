kestrel_part(admin LINKS kestrel_uplink)
