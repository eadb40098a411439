kestrel_part(proposer LINKS kestrel_valuation)
if(TARGET proposer_test)
  target_compile_definitions(proposer_test PRIVATE KESTREL_HOLDINGS="${PROJECT_SOURCE_DIR}/tests/holdings")
endif()
