-- Reads a table with DuckDB as Keelson does. Set the variables, and name your tags where marked.
--
--   keelson files turbines --json > listing.json
--   duckdb -c "set variable listing = 'listing.json'; set variable folder = 's3://BUCKET/PREFIX/'" -c ".read points.sql" \
--     -c "select turbine, count(power), sum(power) from points('power') group by all"
--
-- On a rollup's table, ask `visible` for sum(power_count), sum(power_sum), min(power_min) and max(power_max).

create macro tag_of(r, name) as coalesce(map {'site': r.site, 'turbine': r.turbine}[name], ''); -- your tags
create macro series_of(r) as [r.site, r.turbine]; -- your tags

create table files as
select getvariable('folder') || f.key as path, f.index, f.pendingDeletes, f.expired
from (select unnest(files) as f from read_json(getvariable('listing'), maximum_object_size = 1000000000, columns = {files: 'struct(
    key text, "index" ubigint, expired struct(minTime timestamptz, maxTime timestamptz)[],
    pendingDeletes struct(minTime timestamptz, maxTime timestamptz, tags map(text, text), striping struct(tag text, stripes ubigint))[])[]'}));
set variable paths = (select list(path) from files);

create table hidden as
select path, unnest(pendingDeletes, max_depth := 2) from files
union all by name select path, unnest(expired, max_depth := 2) from files;

-- A value's stripe is its CRC-32, times a constant, less all but the top six bits of 64.
create macro crc32(value) as xor(4294967295, list_reduce(
    [4294967295::bigint] || flatten([[('0x' || byte)::bigint, 0, 0, 0, 0, 0, 0, 0] for byte in regexp_extract_all(hex(value), '..')]),
    lambda crc, byte: xor(xor(crc, byte) >> 1, (xor(crc, byte) & 1) * 3988292384)));
create macro stripe_of(value) as (crc32(value)::hugeint * 11400714819323198485 % 18446744073709551616 >> 58)::ubigint;

-- The rows that no delete or expiry hides, each with its version.
create view visible as
select r.* exclude (filename) replace (coalesce(r._version, files.index) as _version)
from (from read_parquet(getvariable('paths'), union_by_name = true, filename = true)
    union all by name select null::bigint as _version where false) r
join files on files.path = r.filename
anti join hidden h on h.path = r.filename and r.time between h.minTime and h.maxTime
    and coalesce(len([tag for tag in map_entries(h.tags) if tag_of(r, tag.key) != tag.value]), 0) = 0
    and (h.striping is null or h.striping.stripes >> stripe_of(tag_of(r, h.striping.tag)) & 1 = 1);

-- The rows that hold the last value of a field.
create macro points(field) as table
from (from visible where columns(lambda name: name = field) is not null) r
qualify rank() over (partition by series_of(r), time order by _version desc) = 1;
