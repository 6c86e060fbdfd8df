# Install rules and Debian packages. Each component becomes one package.

install(TARGETS fleetbrain COMPONENT server)
install(CODE "
  set(documents_directory \"\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_DOCDIR}\")
  include(\"${PROJECT_SOURCE_DIR}/cmake/install_documents.cmake\")"
  COMPONENT server)
install(FILES LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright COMPONENT server)
install(FILES deploy/prometheus/alerts.yml deploy/prometheus/prometheus.yml
        DESTINATION ${CMAKE_INSTALL_DATADIR}/fleetbrain/prometheus COMPONENT server)
install(FILES deploy/grafana/fleetbrain.json
        DESTINATION ${CMAKE_INSTALL_DATADIR}/fleetbrain/grafana COMPONENT server)
install(FILES deploy/systemd/sysctl.conf DESTINATION lib/sysctl.d RENAME 50-fleetbrain.conf
        COMPONENT server)
# The unit holds absolute paths, and the prefix is known only at install time.
install(CODE "
  set(CMAKE_INSTALL_FULL_BINDIR \"\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_BINDIR}\")
  set(CMAKE_INSTALL_FULL_DOCDIR \"\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_DOCDIR}\")
  configure_file(\"${PROJECT_SOURCE_DIR}/deploy/systemd/fleetbrain@.service.in\"
    \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/lib/systemd/system/fleetbrain@.service\" @ONLY)"
  COMPONENT server)

install(TARGETS fleetsim COMPONENT simulator)
install(DIRECTORY scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/fleetbrain COMPONENT simulator)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "fleetbrain developers")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/packages)
set(CPACK_RESOURCE_FILE_LICENSE ${PROJECT_SOURCE_DIR}/LICENSE)
set(CPACK_STRIP_FILES ON)
set(CPACK_COMPONENTS_ALL server simulator sdk python)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_SERVER_PACKAGE_NAME fleetbrain)
set(CPACK_DEBIAN_SERVER_DESCRIPTION "The brain server and the operator's command line.")
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS "passwd, tzdata")
set(CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_EXTRA
    ${PROJECT_SOURCE_DIR}/deploy/debian/postinst ${PROJECT_SOURCE_DIR}/deploy/debian/prerm)

set(CPACK_DEBIAN_SIMULATOR_PACKAGE_NAME fleetsim)
set(CPACK_DEBIAN_SIMULATOR_DESCRIPTION "Simulated arms, scenarios and the history checker.")
set(CPACK_DEBIAN_SIMULATOR_PACKAGE_DEPENDS "fleetbrain (= ${PROJECT_VERSION}), libfaketime")

set(CPACK_DEBIAN_SDK_PACKAGE_NAME libfleetbrain-robot-dev)
set(CPACK_DEBIAN_SDK_DESCRIPTION "The C++ runtime for a robot's control loop.")
set(CPACK_DEBIAN_SDK_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_SDK_PACKAGE_DEPENDS
    "libprotobuf-dev, libsodium-dev, libturbojpeg0-dev, libvpx-dev, pkg-config, zlib1g-dev")

set(CPACK_DEBIAN_PYTHON_PACKAGE_NAME python3-fleetbrain)
set(CPACK_DEBIAN_PYTHON_DESCRIPTION "The API client, policy workers and robot bindings for Python.")
set(CPACK_DEBIAN_PYTHON_PACKAGE_SECTION python)
set(CPACK_DEBIAN_PYTHON_PACKAGE_DEPENDS "python3, python3-numpy, python3-protobuf")

include(CPack)
