kestrel_part(bindings LINKS kestrel_forms kestrel_proposer TEST_LINKS kestrel_broadcast kestrel_store)
# library/ picks one of its objects by name.
set_target_properties(kestrel_bindings PROPERTIES UNITY_BUILD OFF)
