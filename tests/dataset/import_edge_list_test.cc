#include <fmt/format.h>

#include "dataset/import/text_file.h"
#include "tests/dataset/import_fixture.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using EdgeListImportTest = ImportFixture;

TEST_F(EdgeListImportTest, GivesOneGraphForEveryCommonFileFormat) {
  for (const char* text : {
           "900,7,0.5\n7,42,2\n42,900,1\n",
           "900,7,0.5\r\n7,42,2\r\n42,900,1",
           "900,7,0.5\r7,42,2\r42,900,1\r",
           "900\t7\t0.5\n\n7\t42\t2\n   \n42\t900\t1\n\n",
           "  900   7 0.5\n7\t42\t2 \n42\t900\t1\n",
           "sep=;\n900;7;0.5\n7;42;2\n42;900;1\n;;\n",
           "900|7|5e-1\n7|42|+2\n42|900|1.\n",
           "\ufeffSource, Target , WEIGHT\n900, 7, 0.5\n7, 42, 2\n42, 900, 1\n",
           "\"src\",\"dst\",\"w\",\n\"900\",\"7\",\"0.5\",\n\"7\",\"42\",\"2\",\n\"42\",\"900\",\"1\",\n",
           "weight,note,to,from\n0.5,\"a, \"\"b\"\"\",7,900\n2,,42,7\n1,c,900,42\n",
           ",source,target,weight\n0,900,7,0.5\n1,7,42,2\n2,42,900,1\n",
           "caller,callee,weight\n900,7,0.5\n7,42,2\n42,900,1\n",
           "Road network,,\n,,\nExported,2024,\nsource,target,weight\n900,7,0.5\n7,42,2\n42,900,1\n",
           "Road network\n\n900,7,0.5\n7,42,2\n42,900,1\n",
           "% ---\n900 7 0.5\n#7 7 9\n7 42 2\n# end\n42 900 1\n",
           "# dst src weight\n7 900 0.5\n42 7 2\n900 42 1\n",
           "9.000000e+02,7.0,0.5\n7,4.2E+01,2\n42.00,9e+02,1\n",
       }) {
    SCOPED_TRACE(text);
    write_input("edges.csv", text);
    import_files();
    EXPECT_EQ(read_text("node_ids.txt"), "7\n42\n900\n");
    EXPECT_THAT(read_values("edge_index.npy"), ElementsAre(2, 0, 0, 1, 1, 2));
    EXPECT_THAT(read_values("edge_weight.npy"), ElementsAre(0.5, 2, 1));
  }
}

TEST_F(EdgeListImportTest, NamesTheLineAndTheCauseOfBadInput) {
  for (const auto& [text, message] : std::vector<std::pair<std::string, std::string>>{
           {"1,2\n3\n2,3\n", "line 2: the row that starts with \"3\" is too short"},
           {"3\n1,2\n2,3\n", "line 1: the row that starts with \"3\" is too short"},
           {"1,2\n2,3\n3,4,5\n", "line 3: the row that starts with \"3\" is too long"},
           {"1,2\r\n\r\n2,\r\n", "line 3: \"\" in column 2 is empty"},
           {"1,2,1\n2,3,-2\n", "line 2: \"-2\" in column 3 is a negative edge weight"},
           {"1,2,NaN\n2,3,1\n", "line 1: \"NaN\" in column 3 is NaN or missing"},
           {"1,2,about 1\n2,3,1\n3,1,1\n", "line 1: \"about 1\" in column 3 is not a number"},
           {"1,2,1e39\n2,1,0.5\n", "is not finite as a 32-bit float"},
           {"1,2\n2,3\nTotal,5\n", "line 3: the node ID \"Total\" may be a missing value or a total"},
           {"1,2\n#DIV/0!,3\n", "line 2: the node ID \"#DIV/0!\" is not a plain integer"},
           {"src;dst\n6.194;255\n6.195;1.001\n", "line 2: the node ID \"6.194\" is not a plain integer"},
           {"1 2 0,5\n2 3 1,5\n", "has several numbers or a thousands separator"},
           {"1;2;0,5\n2;3;1,5\n", "contain both ',' and ';'"},
           {"1.23457E+11,1\n", "has lost digits"},
           {"1,2\n\"2,3\n3,1\n", "line 2: a quoted field does not end"},
           {"\"Roads\n1,2\n\"2\",3\n3,1\n4,1\n", "line 1: a quoted field does not end"},
           {"1 2 5 1700000000\n", "--weight-column"},
           {"src,dst\nbob,ann\nann,Bob\n", R"("bob" and "Bob" differ only in letter case)"},
           {"src,dst\nJos\u00e9,ann\nann,Jose\u0301\n", "Unicode form"},
           {"src,dst\n\u00c9va,ann\nann,\u00e9va\n", "differ only in letter case"},
           {"src,dst\nA1,ann\nann,\uff21\uff11\n", "Unicode form"},
           {"src,dst\nann lee,bob\nbob,ann\u00a0lee\n", "Unicode form"},
           {"0,1\n0,633\n633,7\n", "pass --header edges or --no-header edges"},
           {"Roads\n0 1\n1 0\n", "line 2, \"0 1\", may be a header or data"},
           {"0,1,kind\n1,2,road\n", "pass --header edges or --no-header edges"},
           {"0,1,2\n1,2,0.5\n", "pass --header edges or --no-header edges"},
           {"src,dst\nml,ai\n#ai,ml\n", "line 3: \"#ai,ml\" may be a comment or data"},
           {"user,friend\nann,bob\n", "may be a header or data"},
           {"src,dst\nann,b\xe9\n", "is not valid UTF-8"},
           {std::string("\xff\xfe\x31\0,\0\x32\0", 8), "binary or UTF-16"},
           {"%%MatrixMarket matrix array real general\n1 1\n5\n", "Matrix Market"},
           {"src,dst\n", "has no data rows"},
           {"from,to,weight,road\n", "has no data rows"},
           {"", "has no rows"},
           {std::string(kMaxLineBytes + 1, '1') + "\n", "exceeds the limit of 8 MiB"},
       }) {
    write_input("edges.csv", text);
    expect_error(message);
  }
}

TEST_F(EdgeListImportTest, NumbersTextIdsInOrderOfAppearance) {
  write_input("edges.csv", "\"Smith, Ann\",007\n007,12e3\n");
  options_.has_text_ids = true;
  import_files();
  EXPECT_EQ(read_text("node_ids.txt"), "Smith, Ann\n007\n12e3\n");
  EXPECT_THAT(read_values("edge_index.npy"), ElementsAre(0, 1, 1, 2));
}

TEST_F(EdgeListImportTest, OptionsResolveAmbiguousFiles) {
  write_input("edges.csv", "user,friend\n#ai,7\n7.0,#AI\n");
  options_ = {.roles_with_header = {"edges"}, .has_comments = false, .has_text_ids = true};
  import_files();
  EXPECT_EQ(read_text("node_ids.txt"), "#ai\n7\n7.0\n#AI\n");
}

TEST_F(EdgeListImportTest, OptionsResolveAFirstRowOfColumnNumbers) {
  write_input("edges.csv", "0,1\n7,42\n");
  options_ = {.roles_with_header = {"edges"}};
  import_files();
  EXPECT_EQ(read_text("node_ids.txt"), "7\n42\n");
  options_ = {.roles_without_header = {"edges"}};
  import_files();
  EXPECT_EQ(read_text("node_ids.txt"), "0\n1\n7\n42\n");
}

TEST_F(EdgeListImportTest, ReadsColumnNumbersAboveTextAsAHeader) {
  write_input("edges.csv", "0,1\nann,bob\nbob,eve\n");
  options_.has_text_ids = true;
  import_files();
  EXPECT_EQ(read_text("node_ids.txt"), "ann\nbob\neve\n");
}

TEST_F(EdgeListImportTest, UsesADistanceAsTheWeightOnlyOnRequest) {
  write_input("edges.csv", "from,to,distance\n7,42,900\n");
  import_files();
  EXPECT_FALSE(has_output("edge_weight.npy"));
  options_.weight_column = "distance";
  import_files();
  EXPECT_THAT(read_values("edge_weight.npy"), ElementsAre(900));
}

TEST_F(EdgeListImportTest, KeepsIdsThatDifferInAnAccent) {
  write_input("edges.csv", "src,dst\nJos\u00e9,Jose\n");
  write_input("labels.csv", "id,label\nJos\u00e9,0\nJose,1\n");
  import_files();
  EXPECT_EQ(read_text("node_ids.txt"), "Jos\u00e9\nJose\n");
}

TEST_F(EdgeListImportTest, KeepsTheWholeRangeOf64BitIds) {
  write_input("edges.csv", "9223372036854775807,-9223372036854775808\n9223372036854775806,0\n");
  import_files();
  EXPECT_EQ(read_text("node_ids.txt"), "-9223372036854775808\n0\n9223372036854775806\n9223372036854775807\n");
  EXPECT_THAT(read_values("edge_index.npy"), ElementsAre(3, 0, 2, 1));
}

TEST_F(EdgeListImportTest, GivesDegreeFeaturesToABareEdgeList) {
  write_input("edges.csv", "src,dst\n0,1\n2,1\n");
  import_files();
  EXPECT_THAT(read_values("features.npy"),
              testing::Pointwise(testing::FloatEq(), {1.F, 0.6931472F, 1.F, 1.0986123F, 1.F, 0.6931472F}));
  EXPECT_FALSE(has_output("node_ids.txt"));
  EXPECT_FALSE(has_output("labels.npy"));
}

TEST_F(EdgeListImportTest, KeepsOrderAndLineNumbersAcrossBlocks) {
  // Lines of 17 bytes put every byte of a line, its CR included, at the end of some block.
  constexpr int kEdgeCount = 1'200'000;
  constexpr int kNodeCount = 1000;
  std::string text;
  std::vector<float> expected_endpoints;
  for (int edge = 0; edge < kEdgeCount; ++edge) {
    const int source = edge % kNodeCount;
    const int destination = edge / 7 % kNodeCount;
    text += fmt::format("{:7},{:7}\r\n", source * 31, destination * 31);
    expected_endpoints.insert(expected_endpoints.end(),
                              {static_cast<float>(source), static_cast<float>(destination)});
  }
  write_input("edges.csv", text);
  import_files();
  EXPECT_TRUE(read_values("edge_index.npy") == expected_endpoints);

  write_input("edges.csv", text + "5\r\n" + text + "6\r\n");
  expect_error(fmt::format("line {}: ", kEdgeCount + 1));
}

TEST_F(EdgeListImportTest, KeepsQuotedLineBreaksAcrossBlocks) {
  constexpr int kEdgeCount = 700'000;
  std::string text = "src,dst,note\n";
  // Records of 19 bytes put each of their bytes at the end of some block.
  for (int edge = 0; edge < kEdgeCount; ++edge) {
    text += "5,6,\"\"\"\r\n7,8,9\n\"\r\n\n";
  }
  write_input("edges.csv", text);
  import_files();
  EXPECT_EQ(read_text("node_ids.txt"), "5\n6\n");
  EXPECT_EQ(read_values("edge_index.npy").size(), 2 * kEdgeCount);

  write_input("edges.csv", text + "5\n");
  expect_error(fmt::format("line {}: ", 4 * kEdgeCount + 2));
}

TEST_F(EdgeListImportTest, RefusesIdsThatExceedTheMemoryLimit) {
  std::string text;
  for (int edge = 0; edge < 100'000; ++edge) {
    text += fmt::format("a{0},b{0}\n", edge);
  }
  write_input("edges.csv", "src,dst\n" + text);
  memory_limit_bytes_ = 1 << 20;
  expect_error("raise --memory-limit", ErrorCode::kResourceExhausted);
}

}  // namespace
}  // namespace halograph
