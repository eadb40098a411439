kestrel_part(uplink LINKS kestrel_csv kestrel_peers)
