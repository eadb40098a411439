kestrel_part(ingest LINKS kestrel_peers)
