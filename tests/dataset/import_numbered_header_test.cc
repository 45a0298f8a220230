// A first row of column numbers, which pandas writes for unnamed columns, against data with the same text.
#include <fmt/format.h>

#include "tests/dataset/import_fixture.h"

namespace halograph {
namespace {

using testing::ElementsAre;

// Formats `row_format` with i, i + 1 and a scattered ID above 1, for every i in [first, first + 20).
std::string make_rows(std::string_view row_format, int first) {
  std::string text;
  for (int index = first; index < first + 20; ++index) {
    text += fmt::format(fmt::runtime(row_format), index, index + 1, 2 + (index * 7 + 5) % 19);
  }
  return text;
}

class NumberedHeaderTest : public ImportFixture {
 protected:
  size_t count_imported_edges(const std::string& text) {
    write_input("edges.csv", text);
    import_files();
    return read_values("edge_index.npy").size() / 2;
  }

  void write_triangle() const { write_input("edges.csv", "src,dst\n0,1\n1,2\n2,0\n"); }
};

TEST_F(NumberedHeaderTest, SymmetryDecidesForEitherReading) {
  const std::string symmetric_rows = make_rows("{0},{2}\n{2},{0}\n", 0);
  EXPECT_EQ(count_imported_edges("0,1\n" + symmetric_rows), 40);
  EXPECT_EQ(count_imported_edges("0,1\n0,1\n1,0\n" + symmetric_rows), 42);
  EXPECT_EQ(count_imported_edges("0,1\n" + symmetric_rows + "1,0\n"), 42);
}

TEST_F(NumberedHeaderTest, TitlesCommentsAndDelimitersDoNotHideTheHeader) {
  for (const std::string prefix : {"Roads\n", "# exported\n", "\n"}) {
    EXPECT_EQ(count_imported_edges(prefix + "0,1\n" + make_rows("{0},{2}\n{2},{0}\n", 0)), 40) << prefix;
  }
  EXPECT_EQ(count_imported_edges("0 1\n" + make_rows("{0} {2}\n{2} {0}\n", 0)), 40);
  EXPECT_EQ(count_imported_edges("0,1,kind\n" + make_rows("{0},{2},road\n{2},{0},road\n", 0)), 40);
}

TEST_F(NumberedHeaderTest, TheOnlyDuplicateOfASortedListIsAHeader) {
  EXPECT_EQ(count_imported_edges("0,1\n" + make_rows("{0},{1}\n", 0)), 20);
}

TEST_F(NumberedHeaderTest, KeepsTheFirstEdgeOfARegularNumbering) {
  EXPECT_EQ(count_imported_edges("0,1\n" + make_rows("{0},{1}\n", 1) + "21,0\n"), 22);
  EXPECT_EQ(count_imported_edges("0 1\n" + make_rows("0 {0}\n", 2)), 21);
  EXPECT_EQ(count_imported_edges("0,1\n0,9\n" + make_rows("{0},{1}\n{0},{2}\n", 1)), 42);
  write_input("features.csv", "id,f\n" + make_rows("{0},1\n", 0) + "20,1\n21,1\n");
  EXPECT_EQ(count_imported_edges("0,1\n" + make_rows("{0},{1}\n", 1)), 21);
}

TEST_F(NumberedHeaderTest, RefusesEdgesWithoutEvidenceWhateverTheDelimiter) {
  // The second list is in order of appearance under either reading, and the third may start at ID 1.
  for (const std::string& rows : {make_rows("{2},{0}\n0,1\n", 0), make_rows("{1},0\n", 0),
                                  make_rows("{0},{1}\n", 1), make_rows("0,{1}0\n", 0)}) {
    for (const char delimiter : {',', ' ', '\t'}) {
      std::string text = "0,1\n" + rows;
      std::ranges::replace(text, ',', delimiter);
      write_input("edges.csv", text);
      expect_error("pass --header edges or --no-header edges");
    }
  }
}

TEST_F(NumberedHeaderTest, AFewEdgesAreNoEvidence) {
  for (const std::string rows : {"", "1,0\n", "1,2\n2,0\n", "0,2\n0,3\n2,4\n", "0,2\n2,0\n"}) {
    write_input("edges.csv", "0,1\n" + rows);
    expect_error("line 1, \"0,1\", may be a header or data");
  }
  options_.roles_without_header = {"edges"};
  EXPECT_EQ(count_imported_edges("0,1\n1,2\n2,0\n"), 3);
}

TEST_F(NumberedHeaderTest, NumbersAboveTextAreAHeader) {
  EXPECT_EQ(count_imported_edges("0,1\nann,bob\nbob,eve\n"), 2);
  write_input("labels.csv", "0,1\nann,cat\nbob,dog\n");
  write_input("splits.csv", "0,1\nann,test\nbob,train\n");
  import_files();
  EXPECT_EQ(read_text("label_names.txt"), "cat\ndog\n");
  EXPECT_THAT(read_values("train_index.npy"), ElementsAre(1));
}

TEST_F(NumberedHeaderTest, TheHeaderOptionNeedsNoColumnOptions) {
  options_.roles_with_header = {"edges", "labels"};
  write_input("labels.csv", "0,1\n7,3\n42,4\n");
  EXPECT_EQ(count_imported_edges("0,1,2\n7,42,0.5\n"), 1);
  EXPECT_THAT(read_values("edge_weight.npy"), ElementsAre(0.5));
  EXPECT_THAT(read_values("labels.npy"), ElementsAre(3, 4));
}

TEST_F(NumberedHeaderTest, ASecondRowOfNodeZeroShowsAHeader) {
  write_triangle();
  write_input("features.csv", "0,1,2\n1,3,4\n0,1,1\n2,5,6\n");
  import_files();
  EXPECT_THAT(read_values("features.npy"), ElementsAre(1, 1, 3, 4, 5, 6));
}

TEST_F(NumberedHeaderTest, ManyIdsWithoutAGapShowThatNodeZeroHasARow) {
  write_input("edges.csv", "src,dst\n" + make_rows("{0},{1}\n", 0));
  write_input("labels.csv", "0,1\n" + make_rows("{0},0\n", 1));
  import_files();
  EXPECT_EQ(read_values("labels.npy").at(0), 1);

  for (const std::string& rows : {make_rows("{0},0\n", 2), std::string("1,0\n2,0\n")}) {
    write_input("labels.csv", "0,1\n" + rows);
    expect_error("pass --header labels or --no-header labels");
  }
}

TEST_F(NumberedHeaderTest, RefusesToAddNodeZeroToIdsThatStartAtOne) {
  write_input("edges.csv", "src,dst\n1,2\n2,3\n");
  write_input("labels.csv", "0,1\n1,0\n2,1\n3,0\n");
  expect_error("pass --header labels or --no-header labels");
}

TEST_F(NumberedHeaderTest, RefusesToShiftRowsWithoutIds) {
  write_triangle();
  options_.id_column = "none";
  write_input("labels.csv", "0\n2\n1\n");
  import_files();
  EXPECT_THAT(read_values("labels.npy"), ElementsAre(0, 2, 1));

  write_input("labels.csv", "0\n0\n2\n1\n");
  expect_error("pass --header labels or --no-header labels");
}

TEST_F(NumberedHeaderTest, IdListsAreDecidedByEachOther) {
  write_triangle();
  write_input("labels.csv", "id,label\n0,0\n1,1\n2,0\n");
  write_input("train.csv", "0\n2\n");
  expect_error("pass --header splits or --no-header splits");

  write_input("test.csv", "id\n1\n");
  expect_error("pass --header splits or --no-header splits");

  write_input("test.csv", "1\n");
  import_files();
  EXPECT_THAT(read_values("train_index.npy"), ElementsAre(0, 2));

  write_input("test.csv", "0\n1\n");
  import_files();
  EXPECT_THAT(read_values("train_index.npy"), ElementsAre(2));
  EXPECT_THAT(read_values("test_index.npy"), ElementsAre(1));
}

}  // namespace
}  // namespace halograph
