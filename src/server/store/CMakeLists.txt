kestrel_part(store
  LINKS kestrel_record
  PACKAGES absl_flat_hash_map
  TEST_LINKS kestrel_os kestrel_report_codec)
