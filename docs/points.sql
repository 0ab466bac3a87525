-- Reads a table with DuckDB as Keelson does. Set the two variables first.
--
--   keelson files turbines --json > listing.json
--   duckdb -c "set variable listing = 'listing.json'; set variable folder = 's3://BUCKET/PREFIX/'" -c ".read points.sql" \
--     -c "select turbine, count(*), sum(power) from points('power') group by all"
--
-- On a rollup's table, ask `visible` for sum(power_count), sum(power_sum), min(power_min) and max(power_max).

create table files as
select getvariable('folder') || f.key as path, f.index, f.minTime::timestamp_ns as first, f.maxTime::timestamp_ns as last, f.pendingDeletes, f.expired
from (select unnest(files) as f from read_json(getvariable('listing'), maximum_object_size = 1000000000, columns = {files: 'struct(
    key text, "index" ubigint, minTime text, maxTime text, expired struct(minTime text, maxTime text)[],
    pendingDeletes struct(minTime text, maxTime text, tags map(text, text), striping struct(tag text, stripes ubigint))[])[]'}));
set variable paths = (select coalesce(list(path), error('the listing has no files, so there are no points to read')) from files);

-- DuckDB reads times in microseconds. A file has their last three digits in _nanoseconds, or says that those are zero.
-- An old one does neither, so the script fails where those digits would decide, unless you have said that they are zero.
create macro undecided(path, instant) as error(format('{} is an old file, which does not tell DuckDB the nanoseconds of its point at {}, and the answer depends on them. '
    || 'If no time in the table is finer than a microsecond, first run: set variable whole_microseconds = true. Otherwise use keelson query', path, instant));
create macro nanoseconds_of(instant, digits) as epoch_us(instant)::hugeint * 1000 + digits;
create macro bound_of(text) as nanoseconds_of(text::timestamptz, ('0' || regexp_extract(text, '\.\d{6}(\d{3})', 1))::int);

create table hidden as
select * replace (minTime::timestamptz as minTime, maxTime::timestamptz as maxTime), bound_of(minTime) as first, bound_of(maxTime) as last
from (
    select path, unnest(pendingDeletes, max_depth := 2) from files
    union all by name select path, unnest(expired, max_depth := 2) from files);

-- A value's stripe is its CRC-32, times a constant, less all but the top six bits of 64.
create macro crc32(value) as xor(4294967295, list_reduce(
    [4294967295::bigint] || flatten([[('0x' || byte)::bigint, 0, 0, 0, 0, 0, 0, 0] for byte in regexp_extract_all(hex(value), '..')]),
    lambda crc, byte: xor(xor(crc, byte) >> 1, (xor(crc, byte) & 1) * 3988292384)));
create macro stripe_of(value) as (crc32(value)::hugeint * 11400714819323198485 % 18446744073709551616 >> 58)::ubigint;

-- Each file's footer says what its columns are. A field has one for each type, and a rewrite may leave one empty.
-- A fraction is one column with two chunks, of which the second is left out here.
create table stored as
with footers as (
    select file_name as path, value as footer, from_json(decode(value) -> 'columns', '[{"name": "text", "role": "text"}]') as columns
    from parquet_kv_metadata(getvariable('paths')) where key = 'keelson'),
chunks as (
    select file_name as path, column_id + 1 as chunk, type, bool_or(stats_null_count is distinct from row_group_num_rows) as filled
    from parquet_metadata(getvariable('paths')) group by all)
select path, footer, row_number() over (partition by path order by chunk) as position, type, filled, columns[chunk].role as role, case
    when columns is null or columns[chunk].role = 'cells' then error(path || ' is not an ordinary table of points')
    when columns[chunk].role in ('time', 'nanoseconds', 'version', 'tag') then columns[chunk].role else 'field' end as kind,
    columns[chunk].name || if(columns[chunk].role similar to '(count|sum|min|max|strings|integers|first|last)(_.*)?', '_' || columns[chunk].role, '') as name
from chunks left join footers using (path) where columns[chunk].role is distinct from 'denominator';

-- A rollup keeps a bound that no double holds in a column of its own. It counts for F_min or F_max too.
insert into stored select * replace (regexp_replace(name, '_[a-z]+$', '') as name, 'integer' as role) from stored where role similar to '(min|max)_.*';

-- DuckDB's names ignore case. Tags and fields that it would mix up, or take for this script's, are numbered: "kW::1", "kw::2".
create table labels as
select name, kind, name || if(kind in ('tag', 'field') and (count(*) over alike > 1 or lower(name) in ('time', '_nanoseconds', '_version', '_file', '_row', '_tags', '_field')),
    '::' || row_number() over (alike order by name, kind), '') as label, filled, mixed, rounded, bound
from (
    select name, kind, bool_or(filled) as filled, bool_or(filled and role = 'string') and bool_or(filled and role != 'string') as mixed,
        bool_or(filled and role in ('float', 'min', 'max')) and bool_or(filled and role in ('integer', 'unsigned')) as rounded,
        bool_or(role in ('min', 'max')) as bound
    from stored group by all)
window alike as (partition by lower(name));

-- One read for each set of files with the same columns. A field's columns take its widest type, as they do across files.
-- Floats that are stored as fractions become doubles again.
-- A field's strings would make text of its numbers, so a field that has both gives them a column of their own: "kw::string".
-- Its floats would round its integers, so a field that has both repeats those in "kw::integer".
create macro quoted(text, mark) as mark || replace(text, mark, mark || mark) || mark;
set variable reads = (
    with parts as (
        select path, footer, format('coalesce({}) as {}', array_to_string([
            value || case when bool_or(type = 'BYTE_ARRAY') then '::varchar' when bool_or(type = 'DOUBLE' or role = 'float') then '::double' else '' end
            for value in list(format(if(role = 'float' and type = 'INT64', '((#{0}).numerator / (#{0}).denominator)', '#{0}'), position) order by position)], ', '),
            quoted(any_value(label) || suffix, '"')) as part
        from (
            select stored.*, label, unnest(case when mixed and role = 'string' then ['::string']
                when rounded and role in ('integer', 'unsigned') then ['', '::integer'] else [''] end) as suffix
            from stored join labels using (name, kind) where stored.filled or not labels.filled)
        group by path, footer, label, suffix),
    layouts as (
        select path, footer, string_agg(part, ', ' order by part) || if(json_exists(decode(footer), '$.microseconds')
            or getvariable('whole_microseconds') and path not in (select path from stored where kind = 'nanoseconds'), ', 0 as _nanoseconds', '') as layout,
            -- Asked to add each row's path, DuckDB tests that in place of a column "filename". Such a file is read by itself.
            if(path in (select path from stored where lower(name) in ('filename', '_file')), path, null) as alone
        from parts group by path, footer)
    select string_agg(read, ' union all by name ') from (
        select format('select {}, {} as _file from read_parquet([{}], filename = {}, hive_partitioning = false)', layout,
            coalesce(quoted(alone, ''''), '_file'), string_agg(quoted(path, ''''), ', '), if(alone is null, '''_file''', 'false')) as read
        from layouts group by footer, layout, alone));

set variable tags = (
    select format('map([{}]::text[], [{}]::text[])', coalesce(string_agg(quoted(name, ''''), ', ' order by name), ''),
        coalesce(string_agg(quoted(label, '"'), ', ' order by name), ''))
    from labels where kind = 'tag');
create macro tag_of(r, name) as coalesce(r._tags[name], '');

create macro begins_within(instant, bound) as bound between nanoseconds_of(instant, 1) and nanoseconds_of(instant, 999);

-- The rows that no delete or expiry hides, each with its version, its file and a map of its tags.
create view unhidden as
select _row.* replace (coalesce(_row._version, files.index) as _version)
from (
    from query(format('select *, {} as _tags from ({})', getvariable('tags'), getvariable('reads')))
    union all by name select null::bigint as _version, null::bigint as _nanoseconds where false) _row
join files on files.path = _row._file
anti join hidden h on h.path = _row._file
    and case when _row._nanoseconds is not null then nanoseconds_of(_row.time, _row._nanoseconds) between h.first and h.last
        when h.path = _row._file and (begins_within(_row.time, h.first) or begins_within(_row.time, h.last + 1)) then undecided(_row._file, _row.time)
        else _row.time between h.minTime and h.maxTime end
    and coalesce(len([_tag for _tag in map_entries(h.tags) if tag_of(_row, _tag.key) != _tag.value]), 0) = 0
    and (h.striping is null or h.striping.stripes >> stripe_of(tag_of(_row, h.striping.tag)) & 1 = 1);

-- A rollup's bounds become integers where a double would round some, unless others have fractions.
set variable integers = (
    select string_agg(format('select {0} as part from unhidden having bool_and({1} = trunc({1}) and abs({1}) <= 2 ** 64)',
        quoted(format('coalesce({0}, {1}::hugeint) as {1}', quoted(label || '::integer', '"'), quoted(label, '"')), ''''), quoted(label, '"')), ' union all ')
    from labels where bound and rounded);
set variable exact = (select 'replace (' || string_agg(part, ', ') || ')' from query(coalesce(getvariable('integers'), 'select '''' as part where false')));
create view visible as from query(format('select * {} from unhidden', coalesce(getvariable('exact'), '')));

-- The rows that hold the last value of a field. After an earlier release's take-back, two files may hold the same version of a point.
-- Where the nanoseconds are not known, rows of one microsecond are still different points if they share a file, or if their files share no nanosecond.
create macro last_values(_field) as table
with _filled as (from visible where list_bool_or(list_value(unpack(columns(lambda name: name in (_field, _field || '::string')) is distinct from null)))),
_copies as (
    select distinct _filled._tags, _filled.time, _filled._nanoseconds, _filled._version, _filled._file, files.first, files.last
    from _filled join files on files.path = _filled._file),
_overwritten as ( -- As a semi join, DuckDB would compare every row with every other.
    select own.* from _copies own join _copies other on other._tags = own._tags and other.time = own.time
    where other._file != own._file and coalesce(other._nanoseconds = own._nanoseconds, true)
        and (other._version, own._file) > (own._version, other._file) and other.first <= own.last and own.first <= other.last
    group by all
    having case when bool_or(other._nanoseconds = own._nanoseconds) then true
        else undecided(if(own._nanoseconds is null, own._file, min(other._file)), own.time) end)
from _filled anti join _overwritten on _overwritten._tags = _filled._tags and _overwritten.time = _filled.time
    and _overwritten._nanoseconds is not distinct from _filled._nanoseconds and _overwritten._version = _filled._version and _overwritten._file = _filled._file;

-- A field whose other values were all overwritten or hidden has only strings, or only integers, which take its name again.
set variable searches = (
    select string_agg(format('select {0} as label, {2} as own from last_values({0}) having count({1}) = {3}', quoted(label, ''''), quoted(label, '"'),
        quoted(label || suffix, ''''), if(suffix = '::string', '0', format('count({0}) and count({0}) > 0', quoted(label || suffix, '"')))), ' union all ')
    from (select label, '::string' as suffix from labels where mixed union all select label, '::integer' from labels where rounded and not bound));
set variable narrowed = (select map(coalesce(list(label), []), coalesce(list(own), [])) from query(coalesce(getvariable('searches'), 'select '''' as label, '''' as own where false')));

create macro points(_field) as table
from query(coalesce(format('select * replace ({} as {}) ', quoted(getvariable('narrowed')[_field], '"'), quoted(_field, '"')), '') || format('from last_values({})', quoted(_field, '''')));
