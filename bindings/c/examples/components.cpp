// Connected components by union-find on `parent`, with every MPI rank working on one shared forest.
//
// A union is one update on two records: if both are still roots, the higher is hung under the lower, which
// takes over its size. No rank ever sees half of that. At the end, rank 0 checks every vertex against a
// search of the same graph in its own memory.

#include <farline.h>
#include <mpi.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <random>
#include <string>
#include <vector>

namespace {

constexpr uint64_t vertex_count = 100'000;
// Enough for one giant component, whose root every rank wants, among thousands of small ones.
constexpr size_t edge_count = 80'000;
constexpr size_t edges_in_flight = 2'000;

struct Vertex {
    uint64_t parent;
    uint64_t size;  // of its tree if it is a root, and otherwise 0
};

struct Edge {
    uint64_t from, to;
};

void check(FarlineError error) {
    if (error != FARLINE_OK) {
        std::fprintf(stderr, "components: %s\n", farline_last_error());
        MPI_Abort(MPI_COMM_WORLD, 1);
    }
}

std::vector<Edge> make_graph() {
    std::mt19937_64 random(1);
    std::vector<Edge> edges(edge_count);
    for (Edge &edge : edges) edge = {random() % vertex_count, random() % vertex_count};
    return edges;
}

void create_forest(FarlineClient *client, const char *name) {
    const FarlineFieldSpec schema[] = {{"parent", FARLINE_U64, 0, false}, {"size", FARLINE_U64, 0, false}};
    std::vector<Vertex> vertices(vertex_count);
    for (uint64_t id = 0; id < vertex_count; id++) vertices[id] = {id, 1};
    FarlineTable *table;
    check(farline_create_table(client, name, schema, 2, vertex_count, &table));
    check(farline_load(client, table, 0, vertices.data(), vertices.size() * sizeof(Vertex)));
    farline_table_free(table);
}

class Forest {
  public:
    Forest(FarlineClient *client, const FarlineTable *table) : client(client), table(table) {
        check(farline_table_field(table, "parent", FARLINE_U64, &parent));
        check(farline_table_field(table, "size", FARLINE_U64, &size));
    }

    // Returns how many unions this rank made.
    uint64_t unite(std::vector<Edge> edges) {
        uint64_t unions = 0;
        FarlineUpdate *update = farline_update_new();
        while (!edges.empty()) {
            std::vector<uint64_t> ends;
            for (; !edges.empty() && ends.size() < 2 * edges_in_flight; edges.pop_back())
                ends.insert(ends.end(), {edges.back().from, edges.back().to});
            const std::vector<Vertex> roots = find(ends);

            size_t in_flight = 0;
            for (size_t end = 0; end < ends.size(); end += 2) {
                Vertex low = roots[end], high = roots[end + 1];
                if (low.parent == high.parent) continue;
                if (low.parent > high.parent) std::swap(low, high);
                link(update, low.parent, high.parent, high.size);
                check(farline_submit_update(client, end, update));
                in_flight++;
            }
            for (; in_flight > 0; in_flight--) {
                const FarlineCompletion done = next_completion();
                check(done.error);
                // A refusal means that another union came first. The edge is tried again from its roots.
                if (done.outcome.committed) unions++;
                else edges.push_back({ends[done.tag], ends[done.tag + 1]});
            }
        }
        farline_update_free(update);
        return unions;
    }

  private:
    // Moves all ids up to their roots, one read for each level, and returns the roots' records.
    std::vector<Vertex> find(std::vector<uint64_t> &ids) {
        std::vector<Vertex> vertices(ids.size());
        for (bool moved = true; moved;) {
            FarlineRecords *records;
            check(farline_read(client, table, ids.data(), ids.size(), &records));
            check(farline_records_bytes(records, 0, ids.size(), vertices.data(), ids.size() * sizeof(Vertex)));
            farline_records_free(records);
            moved = false;
            for (size_t index = 0; index < ids.size(); index++) {
                moved |= ids[index] != vertices[index].parent;
                ids[index] = vertices[index].parent;
            }
        }
        return vertices;
    }

    void link(FarlineUpdate *update, uint64_t low, uint64_t high, uint64_t high_size) {
        const uint64_t zero = 0;
        check(farline_update_clear(update));
        check(farline_update_require(update, low, parent, FARLINE_EQUAL, &low, sizeof low));
        check(farline_update_require(update, high, parent, FARLINE_EQUAL, &high, sizeof high));
        check(farline_update_require(update, high, size, FARLINE_EQUAL, &high_size, sizeof high_size));
        check(farline_update_set(update, high, parent, &low, sizeof low));
        check(farline_update_set(update, high, size, &zero, sizeof zero));
        check(farline_update_add(update, low, size, &high_size, sizeof high_size));
    }

    FarlineCompletion next_completion() {
        for (FarlineCompletion done;; check(farline_poll(client, 1.0))) {
            check(farline_next_completion(client, &done));
            if (done.kind != FARLINE_COMPLETION_NONE) return done;
        }
    }

    FarlineClient *client;
    const FarlineTable *table;
    const FarlineField *parent, *size;
};

// What the forest must say of each vertex: the lowest id in its component, and for that id the size.
std::vector<Vertex> search(const std::vector<Edge> &edges) {
    std::vector<std::vector<uint64_t>> neighbours(vertex_count);
    for (const Edge &edge : edges) {
        neighbours[edge.from].push_back(edge.to);
        neighbours[edge.to].push_back(edge.from);
    }
    std::vector<Vertex> expected(vertex_count, {vertex_count, 0});
    for (uint64_t root = 0; root < vertex_count; root++) {
        for (std::vector<uint64_t> stack{root}; !stack.empty();) {
            const uint64_t id = stack.back();
            stack.pop_back();
            if (expected[id].parent != vertex_count) continue;
            expected[id].parent = root;
            expected[root].size++;
            stack.insert(stack.end(), neighbours[id].begin(), neighbours[id].end());
        }
    }
    return expected;
}

bool verify(FarlineClient *client, const FarlineTable *table, const std::vector<Edge> &edges, uint64_t unions) {
    std::vector<Vertex> found(vertex_count);
    const auto sink = [](void *into, uint64_t first_id, const void *records, size_t bytes) {
        std::memcpy(static_cast<Vertex *>(into) + first_id, records, bytes);
        return 0;
    };
    check(farline_export(client, table, sink, found.data()));
    const std::vector<Vertex> expected = search(edges);
    uint64_t components = 0, largest = 0, wrong = 0;
    for (uint64_t id = 0; id < vertex_count; id++) {
        // A parent has a lower id, so it points at its root already.
        if (found[id].parent < id) found[id].parent = found[found[id].parent].parent;
        wrong += found[id].parent != expected[id].parent || found[id].size != expected[id].size;
        components += found[id].parent == id;
        largest = std::max(largest, found[id].size);
    }
    const bool is_right = wrong == 0 && unions + components == vertex_count;
    std::printf("%lu vertices, %zu edges: %lu unions, %lu components, the largest of %lu; %lu vertices wrong: %s\n",
                vertex_count, edges.size(), unions, components, largest, wrong, is_right ? "correct" : "WRONG");
    return is_right;
}

}  // namespace

int main(int argc, char **argv) {
    int rank, rank_count;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    FarlineClient *client;
    check(farline_from_environment(&client));

    // A name of its own, so that several runs can share a cluster.
    unsigned run = std::random_device()();
    MPI_Bcast(&run, 1, MPI_UNSIGNED, 0, MPI_COMM_WORLD);
    const std::string name = "components-" + std::to_string(run);
    if (rank == 0) create_forest(client, name.c_str());
    MPI_Barrier(MPI_COMM_WORLD);

    FarlineTable *table;
    check(farline_open_table(client, name.c_str(), &table));
    const std::vector<Edge> edges = make_graph();
    const auto share = [&](int index) { return edges.begin() + edges.size() * index / rank_count; };
    uint64_t own_unions = Forest(client, table).unite({share(rank), share(rank + 1)}), unions = 0;
    MPI_Reduce(&own_unions, &unions, 1, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);

    const bool is_right = rank != 0 || verify(client, table, edges, unions);
    if (rank == 0) check(farline_drop_table(client, table));
    farline_table_free(table);
    farline_client_free(client);
    MPI_Finalize();
    return is_right ? EXIT_SUCCESS : EXIT_FAILURE;
}
