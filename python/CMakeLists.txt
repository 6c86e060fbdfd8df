# Assembles the whole Python package in <build>/python, which can be put on PYTHONPATH or given to
# pip. The install component is "python".

set(FLEETBRAIN_INSTALL_PYTHONDIR lib/python3/dist-packages
    CACHE STRING "Where the Python package is installed, relative to the prefix")

file(GLOB_RECURSE package_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}
     fleetbrain/*.py fleetbrain/*.pyi fleetbrain/py.typed)
foreach(package_file IN LISTS package_files ITEMS pyproject.toml)
  configure_file(${package_file} ${package_file} COPYONLY)
endforeach()
# A link, because setup.py finds the sources relative to itself.
file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/setup.py ${CMAKE_CURRENT_BINARY_DIR}/setup.py SYMBOLIC)
install(DIRECTORY fleetbrain DESTINATION ${FLEETBRAIN_INSTALL_PYTHONDIR} COMPONENT python
        PATTERN __pycache__ EXCLUDE)

# An interpreter that was built without a sanitizer cannot load a module that was built with one.
if(NOT FLEETBRAIN_SANITIZERS)
  add_subdirectory(bindings)
endif()
