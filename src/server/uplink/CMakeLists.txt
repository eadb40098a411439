kestrel_part(uplink LINKS kestrel_repair kestrel_csv kestrel_peers)
