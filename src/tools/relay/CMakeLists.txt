kestrel_part(relay LINKS kestrel_uplink)
