kestrel_part(upgrades LINKS kestrel_http kestrel_inbox)
