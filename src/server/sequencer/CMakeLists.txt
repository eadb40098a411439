kestrel_part(sequencer
  LINKS kestrel_checkpoint kestrel_report_codec kestrel_wire kestrel_etcd_log kestrel_publishers kestrel_seats
  PACKAGES absl_flat_hash_map
  TEST_LINKS kestrel_peers)
