# `make run` builds the library and the example, and runs that on the cluster in FARLINE_CLUSTER.
# It needs Open MPI and pkg-config: apt-get install libopenmpi-dev openmpi-bin pkg-config.

RANKS ?= 4
BUILD ?= $(CURDIR)/build
CXXFLAGS ?= -O2 -Wall -Wextra

flags = PKG_CONFIG_PATH="$(BUILD)/lib/pkgconfig" pkg-config

.PHONY: components run library clean

components: library
	mpicxx -std=c++17 -DOMPI_SKIP_MPICXX $(CXXFLAGS) components.cpp -o "$(BUILD)/components" \
	  $$($(flags) --cflags --libs farline) -Wl,-rpath,'$$ORIGIN/lib'

# The options let it run as root, in a container, and with more ranks than cores.
run: components
	@test -n "$$FARLINE_CLUSTER" || { echo "FARLINE_CLUSTER must name a cluster; \`farline up\` starts one" >&2; exit 1; }
	mpirun -np $(RANKS) --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 \
	  --mca btl_vader_single_copy_mechanism none -x FARLINE_CLUSTER "$(BUILD)/components"

library:
	$(MAKE) -C .. install PREFIX="$(BUILD)"

clean:
	rm -rf "$(BUILD)"
