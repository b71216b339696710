# Builds the library for C and C++, and installs it without root:
#
#     make -C bindings/c install [PREFIX=~/.local] [PROFILE=release]
#
# What is installed finds its own parts by relative paths, so the prefix may be moved.

PREFIX ?= $(HOME)/.local
PROFILE ?= release
CARGO ?= cargo

# A shell that is not bash leaves the ~ in PREFIX=~/x alone.
into = $(DESTDIR)$(patsubst ~/%,$(HOME)/%,$(PREFIX))
target = $(shell $(CARGO) metadata --format-version 1 --no-deps | sed 's/.*"target_directory":"\([^"]*\)".*/\1/')
built = $(target)/$(patsubst dev,debug,$(PROFILE))
version := $(shell sed -n 's/^version = "\(.*\)"/\1/p' ../../Cargo.toml)
shared := libfarline.so.$(shell cat packaging/abi)
fill = sed 's/@VERSION@/$(version)/; s/@SHARED@/$(shared)/'

.PHONY: build install header

build:
	$(CARGO) build --locked --profile $(PROFILE) --package farline-c

install: build
	install -d "$(into)/include" "$(into)/lib/pkgconfig" "$(into)/lib/cmake/farline"
	install -m 644 include/farline.h "$(into)/include/"
	install -m 755 "$(built)/libfarline_c.so" "$(into)/lib/$(shared)"
	install -m 644 "$(built)/libfarline_c.a" "$(into)/lib/libfarline.a"
	ln -sf $(shared) "$(into)/lib/libfarline.so"
	$(fill) packaging/farline.pc > "$(into)/lib/pkgconfig/farline.pc"
	$(fill) packaging/farline-config.cmake > "$(into)/lib/cmake/farline/farline-config.cmake"
	$(fill) packaging/farline-config-version.cmake > "$(into)/lib/cmake/farline/farline-config-version.cmake"

# The test that compares the header with the sources also writes it.
header:
	FARLINE_WRITE_HEADER=1 $(CARGO) test --package farline-c the_header_is_current
