kestrel_part(failover LINKS kestrel_sequencer)
