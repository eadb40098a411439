# The tests of GF(256) sums again, on an ISA-L whose tables differ from those of Debian 12's.
add_executable(other_isal_test packed_tables.cpp ${PROJECT_SOURCE_DIR}/src/format/wire/galois_test.cpp)
target_link_libraries(other_isal_test kestrel_wire GTest::gtest_main)
kestrel_test(other_isal $<TARGET_FILE:other_isal_test>)
add_dependencies(tests other_isal_test)
