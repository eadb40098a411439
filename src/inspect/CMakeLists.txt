kestrel_part(inspect LINKS kestrel_wire kestrel_os TEST_LINKS kestrel_terminal)
if(TARGET inspect_test)
  target_compile_definitions(inspect_test PRIVATE KESTREL_RELEASES="${PROJECT_SOURCE_DIR}/tests/releases")
endif()
