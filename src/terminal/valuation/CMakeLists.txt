kestrel_part(valuation LINKS kestrel_csv kestrel_runtime TEST_LINKS kestrel_broadcast kestrel_store)
if(TARGET valuation_test)
  target_compile_definitions(valuation_test PRIVATE KESTREL_HOLDINGS="${PROJECT_SOURCE_DIR}/tests/holdings")
endif()
