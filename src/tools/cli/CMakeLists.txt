file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(kestrel ${sources})
kestrel_join_sources(kestrel)
pkg_check_modules(cli_packages REQUIRED IMPORTED_TARGET CLI11 simdjson spdlog)
# As shared libraries, gRPC's fifty take half the time of a `kestrel read`, which uses none of them.
pkg_check_modules(grpc REQUIRED grpc++ protobuf)  # As in cmake/protocol.cmake, since each look-up takes seconds.
list(FILTER grpc_STATIC_LIBRARIES INCLUDE REGEX "^(grpc|gpr|protobuf|upb|absl_|re2|address_sorting)")
list(TRANSFORM grpc_STATIC_LIBRARIES REPLACE ".+" "-l:lib\\0.a")
if(NOT KESTREL_SANITIZE STREQUAL "thread")  # ThreadSanitizer can pass over only a shared library.
  target_link_libraries(kestrel ${grpc_STATIC_LIBRARIES} cares z ssl crypto)
  foreach(verb init destroy wait signal broadcast)  # See rpc_waits.cpp.
    target_link_options(kestrel PRIVATE LINKER:--wrap=gpr_cv_${verb})
  endforeach()
endif()
target_link_libraries(kestrel kestrel_parts PkgConfig::cli_packages)
target_include_directories(kestrel PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(kestrel PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")
