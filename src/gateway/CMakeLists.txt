find_package(Boost 1.81 REQUIRED CONFIG COMPONENTS url)
find_package(Poco REQUIRED COMPONENTS Net)
kestrel_part(gateway LINKS kestrel_valuation Boost::url Poco::Net PACKAGES cpp-httplib prometheus-cpp-core)

# The traders' page is compiled in, so that the program needs no files beside it.
foreach(name page.html page.css page.js)
  set(path ${PROJECT_SOURCE_DIR}/web/${name})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  file(READ ${path} text)
  file(CONFIGURE OUTPUT ${name}.inc CONTENT "R\"embedded(@text@)embedded\"" @ONLY)
endforeach()
target_include_directories(kestrel_gateway PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
